// HTTP for monitoring: /metrics and /health. Neither reveals facts, labels or secrets. A caller on
// another machine must use TLS, with a certificate of the cluster, or gets only /health's code.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/file.h"
#include "cluster/runtime/config.h"

namespace shellcube::cluster {

// Serves on the calling thread until `stop` is readable. /health is 200 if `health` is empty or
// succeeds, and otherwise 503 with the error's text.
Status ServeHealth(const std::string& host, std::uint16_t port, const net::Credentials& own,
                   const std::function<Status()>& health, const Descriptor& stop);

// Those of the operator, or else of a role whose key this host has.
net::Credentials OwnCredentials(const Config& config);

// Asks a member's /health. No answer is code::kUnavailable, and a bad one code::kOverloaded.
Status CheckHealth(const Member& member, std::chrono::milliseconds timeout,
                   const net::Credentials& own);

// Asks a member's /metrics for a gauge with no labels. Empty with no answer.
std::optional<double> GaugeOf(const Member& member, std::string_view name,
                              std::chrono::milliseconds timeout, const net::Credentials& own);

}  // namespace shellcube::cluster
