// Keeps the cluster's own etcd within its quota. Past that it raises an alarm, and takes no write
// until somebody has made room and disarmed it.
#pragma once

#include <chrono>
#include <cstddef>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"
#include "cluster/runtime/http.h"

namespace shellcube::cluster {

// Whether etcd's answer to "maintenance/status" shows that alarm.
bool IsOutOfSpace(const nlohmann::json& status);

// It needs no lease, so any number may run at once. Thread-safety: one thread at a time.
class CatalogUpkeep {
 public:
  CatalogUpkeep(const Config& config, net::Credentials credentials);

  // Call it every second or so. It leaves a site's own etcd alone.
  Status Run();

 private:
  Result<nlohmann::json> Call(const std::string& url, std::string_view path,
                              const nlohmann::json& request, std::chrono::seconds timeout);
  Status Disarm(const std::string& url);

  const std::vector<std::string> urls_;
  const net::Credentials credentials_;
  HttpSession session_;
  std::size_t asked_ = 0;
};

}  // namespace shellcube::cluster
