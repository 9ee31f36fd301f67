// What sheaf/torch.py needs of the operators, apart from PyTorch's dispatcher.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace sheaf::pytorch {

// Of each of the tables, whose names are joined by '/'. For a tracer, so it is patient.
std::vector<int64_t> DimsOf(const std::string& source, const std::string& model, std::string tables);

// Says whether a tracer would take this thread's lookups for constants. Gives the previous setting.
bool SetFreezing(bool is_on);

}  // namespace sheaf::pytorch
