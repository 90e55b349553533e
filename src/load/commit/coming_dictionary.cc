#include "load/commit/coming_dictionary.h"

#include "proto/node.pb.h"
#include "proto/query.pb.h"

namespace shellcube::load {

void AnnounceDictionary(const Session& session, const pb::Shard& stored, const pb::Shard& added) {
  // Nothing waits for it. A gateway that misses it fetches the labels after the commit.
  constexpr std::chrono::seconds kTimeout{10};
  if (added.files().empty()) return;
  pb::ComingDictionaryRequest request;
  pb::Shard& coming = *request.mutable_dictionary() = stored;
  coming.mutable_files()->MergeFrom(added.files());
  for (const cluster::Member& gateway : session.config.WithRole(net::Role::kGateway)) {
    session.cluster.network().Send<pb::Done>({gateway.Address(), net::Role::kGateway}, request, {},
                                             kTimeout, [](const auto&) {});
  }
}

}  // namespace shellcube::load
