#!/usr/bin/awk -f
# Fails if one of the given files under src/ includes a header of a later folder than its own.
BEGIN {
  count = split("base model net pki config http protocol store wire cache batch view hot flight driver " \
                "engine client capi pytorch input s3 writer mirror planner etcd shard control grpc router " \
                "cluster cli", folders, " ")
  for (i = 1; i <= count; i++) layer[folders[i]] = i
}
FNR == 1 {
  split(FILENAME, path, "/")
  folder = path[2]
  if (!(folder in layer)) fail("its folder is not listed in scripts/check-layers.awk")
}
/^#include "/ && folder in layer {
  split($2, header, "[\"/]")
  if (header[2] in layer && layer[header[2]] > layer[folder]) fail(folder " may not include " $2)
}
function fail(why) {
  print FILENAME ":" FNR ": " why
  failed = 1
}
END { exit failed }
