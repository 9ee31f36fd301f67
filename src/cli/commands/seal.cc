#include "input/seal.h"

#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/json.h"

namespace sheaf {
namespace {

struct SealFlags {
  std::string folder;
  bool as_is = false;
  bool json = false;
};

Status RunSeal(const SealFlags& flags) {
  SHEAF_ASSIGN(const Sealed sealed, SealFolder(flags.folder, {}, flags.as_is));
  if (flags.json) {
    PrintJson(Json::Object({{"files", sealed.files}, {"bytes", sealed.bytes}}));
  } else {
    std::cout << Cat("Sealed ", flags.folder, ": ", sealed.files, sealed.files == 1 ? " file, " : " files, ",
                     sealed.bytes, " bytes\n");
  }
  return {};
}

}  // namespace

void AddSealCommand(Command& parent) {
  auto& flags = parent.MakeFlags<SealFlags>();
  parent.Add("seal", "Mark a trainer's finished output with a list of its files' checksums")
      .Required("DIR", &flags.folder, "The folder, once every file in it is written and closed")
      .Option("--as-is", &flags.as_is,
              "Vouch that the save is whole, whatever its holes and its files' times suggest")
      .Option("--json", &flags.json, "Print JSON")
      .OnRun([&flags] { return RunSeal(flags); });
}

}  // namespace sheaf
