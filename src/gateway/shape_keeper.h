// A gateway's logs of shapes: it keeps them in a file, and gives them to whoever chooses cuboids.
#pragma once

#include <absl/container/node_hash_map.h>

#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "cube/shape_log.h"
#include "gateway/view_keeper.h"
#include "net/rpc.h"

namespace shellcube::gateway {

// A log only steers the choice of cuboids, so a file that is lost or damaged is started afresh.
// Thread-safety: any thread.
class ShapeKeeper {
 public:
  // Requires: `network` isn't listening yet, and stops before this goes. `views` outlives this.
  ShapeKeeper(net::Network& network, const ViewKeeper& views, std::filesystem::path file);

  // `use` holds up every other query's record, so it must be brief.
  void With(std::uint32_t table, const std::function<void(cube::ShapeLog&)>& use);

 private:
  void Keep(const std::stop_token& stop);
  pb::Shapes Copy(std::uint32_t table);
  void Save();

  const ViewKeeper& views_;
  const std::filesystem::path file_;
  std::mutex mutex_;
  std::condition_variable_any asked_;
  absl::node_hash_map<std::uint32_t, cube::ShapeLog> logs_;  // By table.
  bool is_saved_ = true;
  std::vector<std::pair<std::uint32_t, std::shared_ptr<net::Call>>> calls_;  // With their tables.
  std::jthread thread_;
};

}  // namespace shellcube::gateway
