// Reader::Lookup() for hosts that heed signals while they wait.
#pragma once

#include <functional>

#include "sheaf/client.h"

namespace sheaf {

// `poll`, if set, is called on this thread several times a second, and may cancel the request.
void LookupPolling(Reader& reader, const Request& request, const AnswerCallback& done,
                   const std::function<void()>& poll);

}  // namespace sheaf
