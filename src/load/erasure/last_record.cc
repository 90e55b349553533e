#include "load/erasure/last_record.h"

#include <string>
#include <vector>

#include "cluster/placement/pinned_reader.h"
#include "cluster/transfer/deltas.h"
#include "load/erasure/erase.h"
#include "schema/dictionary.h"

namespace shellcube::load {

Result<pb::ErasureRecord> LastRecordOf(const Session& session, const cluster::SnapshotPtr& base,
                                       const pb::Table& table, bool accepts_loss) {
  cluster::PinnedReader reader(session.cluster, base);
  std::vector<Bytes> parts;
  std::string loss;
  for (const pb::File& file : cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN).files()) {
    Result<Bytes> part = reader.Get(file);
    if (part) {
      parts.push_back(*std::move(part));
    } else if (accepts_loss) {
      loss = part.error().cause;
    } else if (part.error().Is(code::kNotFound)) {  // A late disk looks just like a lost one.
      return Fail(
          code::kNotFound,
          "the table's list of the withdrawn must be kept, but no disk in use has all of it",
          "Put back any disk that is missing. If it is gone for good, add --accept-loss.");
    } else {
      return Fail(code::kUnavailable,
                  "the table's list of the withdrawn must be kept, but " + part.error().cause,
                  "Start the nodes that are down. If they are gone for good, add --accept-loss.");
    }
  }
  if (!loss.empty()) {
    session.tell("warning: later tables and restores won't know of all its withdrawals, since " +
                 loss);
  }
  pb::ErasureRecord record = RecordOf(table, SC_TRY(schema::JoinDeltas(parts)));
  record.set_is_partial(!loss.empty());
  return record;
}

}  // namespace shellcube::load
