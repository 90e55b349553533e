// Declares, alters and drops tables. Each call may be repeated after a failure.
#pragma once

#include "load/session.h"
#include "schema/alteration.h"

namespace shellcube::load {

// It bars whoever has withdrawn from every table about the same people.
// False if the table was already there with the same schema.
Result<bool> CreateTable(const Session& session, const pb::TableSchema& schema);

// Makes `wanted` its table's schema, as schema::Alter allows. Only `from` and `to` of the changes
// are set. No run is rewritten unless the overrides differ, or by the purge that follows a drop.
Result<schema::Alteration> AlterTable(const Session& session, const pb::TableSchema& wanted,
                                      std::vector<pb::ColumnChange> changes);

// The state keeps a record of what the table had withdrawn and retracted, for a later restore.
// See LastRecordOf for `accepts_loss`.
Result<Epoch> DropTable(const Session& session, std::string_view name, bool accepts_loss = false);

// Names `epoch`, or else the latest. A repeat succeeds if that is the same.
Result<pb::Release> CreateRelease(const Session& session, const std::string& name,
                                  std::optional<Epoch> epoch);
Status DropRelease(const Session& session, const std::string& name);

}  // namespace shellcube::load
