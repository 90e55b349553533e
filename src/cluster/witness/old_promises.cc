#include "cluster/witness/old_promises.h"

#include "base/file.h"
#include "cluster/witness/lineage.h"
#include "proto/old_promises.pb.h"
#include "store/recovery_tag.h"

namespace shellcube::cluster {

pb::Fork ReadOldPromises(const std::filesystem::path& file) {
  const auto bytes = ReadIfPresent(file);
  if (bytes && !bytes->has_value()) return {};
  pb::OldPromises stored;
  if (!bytes || !stored.ParseFromString(**bytes) || stored.format() != 1) {
    stored.Clear();
    stored.add_promises()->mutable_root()->set_version(store::kRecoveryLeap);
  }
  pb::Fork fork;
  for (const pb::OldPromises::Promise& promise : stored.promises()) {
    (*fork.add_heads() = HeadOf(promise.root())).set_is_pending(true);
  }
  return fork;
}

}  // namespace shellcube::cluster
