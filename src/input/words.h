// The words in the name of a file, a tensor or a setting.
#pragma once

#include <initializer_list>
#include <set>
#include <string>
#include <string_view>

namespace sheaf {

using Words = std::set<std::string, std::less<>>;

// In lower case and without a plural's "s": "songIds_v2.csv" has "song", "id", "v", "2" and "csv".
Words WordsOf(std::string_view name);

bool HasAnyOf(const Words& words, std::initializer_list<std::string_view> wanted);

// In decimal, with or without a minus sign.
bool IsInteger(std::string_view text);

std::string WithoutDigits(std::string name);

// These only ever add a refusal. Nothing is passed over for the lack of such a word alone.
bool SpeaksOfIds(const Words& words);
bool SpeaksOfOffsets(const Words& words);
bool SpeaksOfScales(const Words& words);

}  // namespace sheaf
