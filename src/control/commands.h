// Keeps the calls that change the cluster in the order in which their callers made them. A caller repeats a
// call that got no answer, and the network can deliver any copy of it much later.
//
// Each command that succeeds is recorded, even if it changes nothing else. So its answer waits for a save,
// which a deposed leader cannot make.
#pragma once

#include <string>

#include "protocol/admin_messages.h"

namespace sheaf {

// What a command concerns. Those with different subjects cannot undo each other.
std::string SubjectOf(const ChangeVersion& request);
std::string SubjectOf(const DropModel& request);
std::string SubjectOf(const ChangeNode& request);
std::string SubjectOf(const KeepVersions& request);
std::string SubjectOf(const LimitCaller& request);
std::string SubjectOf(const ReserveStop& request);
std::string SubjectOf(const Recover& request);
std::string SubjectOf(const Init& request);

bool WasDone(const Catalog& catalog, const CommandTicket& ticket);

// kNotLeader, which has a caller ask again with a new ticket, if another command on the subject may have
// taken effect since this copy was sent.
Status CheckNotOvertaken(const Catalog& catalog, const CommandTicket& ticket, const std::string& subject);

void RecordCommand(Catalog& catalog, const CommandTicket& ticket, const std::string& subject);

}  // namespace sheaf
