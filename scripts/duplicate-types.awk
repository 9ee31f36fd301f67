#!/usr/bin/awk -f
# Fails if two of the given C++ files define types of the same full name. Linked into one program, their
# inline functions would be merged without a word. It relies on clang-format's layout.
FNR == 1 { depth = 0 }
/^namespace .*\{$/ { scopes[depth + 1] = scopes[depth] "::" ($2 == "{" ? FILENAME : $2); depth++ }
/^\}  \/\/ namespace/ { depth-- }
/^(class|struct|enum class) .*\{/ && depth > 0 {
  name = $0
  sub(/^(class|struct|enum class) (\[\[[a-z_]+\]\] |alignas\([^)]*\) )?/, "", name)
  sub(/ .*/, "", name)
  name = scopes[depth] "::" name
  if (name in defined_in && defined_in[name] != FILENAME) {
    print name " is defined in both " defined_in[name] " and " FILENAME
    failed = 1
  }
  defined_in[name] = FILENAME
}
END { exit failed }
