// How far each gateway has purged its files, as it last said.
#pragma once

#include <absl/base/thread_annotations.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "cluster/runtime/config.h"
#include "controller/office.h"
#include "net/rpc.h"
#include "proto/sessions.pb.h"
#include "proto/state.pb.h"

namespace shellcube::controller {

// What a purge has yet to reach, each with the reason if one is known.
using PurgeWaits = std::map<std::string, std::string>;

// Thread-safety: any thread but a network thread.
class GatewayPurges {
 public:
  static constexpr const char* kSilent = "it does not answer";

  GatewayPurges(cluster::Config config, net::Network& network)
      : config_(std::move(config)), network_(network) {}

  // Asks them all, and sets to work any that has yet to purge what `erasure` removed. Gives whether
  // every one answered that it has.
  bool Ask(const pb::State& state, std::uint64_t erasure = 0);

  // Names each that lags behind the state's erasure, with any reason. For one that doesn't answer,
  // the catalog's record counts too.
  PurgeWaits Waits(const View& view);

  // How far each has come that has answered since the last call.
  std::map<std::string, std::uint64_t> TakeAnswers();

 private:
  const cluster::Config config_;
  net::Network& network_;
  std::mutex mutex_;
  std::map<std::string, pb::GatewayPurge> heard_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::uint64_t> answers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::controller
