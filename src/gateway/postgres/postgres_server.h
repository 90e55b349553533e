// The PostgreSQL half of a gateway: started, restarted if it stops, and kept in step with the
// cluster's tables, users and grants.
#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/runtime/daemon.h"
#include "cluster/saved/sections.h"
#include "gateway/derived/unsettled.h"
#include "gateway/postgres/purge.h"
#include "gateway/query_log.h"

namespace shellcube::gateway {

// Destroying it stops PostgreSQL.
class Postgres {
 public:
  // Returns at once. It makes the cluster's network listen, for the requests of access.proto and
  // sessions.proto. Requires: the other arguments outlive the result.
  static Result<std::unique_ptr<Postgres>> Start(const cluster::Daemon& daemon,
                                                 cluster::Cluster& cluster, const QueryLog& log,
                                                 const ViewKeeper& views,
                                                 cluster::Sections& sections, Unsettled& unsettled);

  // Why clients can't connect yet, if they can't. Thread-safety: any thread.
  [[nodiscard]] Status Health() const;

  // Has it look at the cluster at once, since analysts wait until it shows the newest rights. The
  // function doesn't block, and may outlive this.
  [[nodiscard]] std::function<void()> Waker() const;

 private:
  class Mailbox;
  std::shared_ptr<Mailbox> mailbox_;
  std::jthread supervisor_;
  std::jthread desk_;
  std::shared_ptr<Purge> purge_;
};

}  // namespace shellcube::gateway
