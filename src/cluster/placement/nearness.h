// How likely nodes are to be lost together.
#pragma once

#include <string>

#include "proto/state.pb.h"

namespace shellcube::cluster {

// Of one node to some others. Less is safer.
struct Nearness {
  bool shares_machine = false;
  bool shares_rack = false;

  void Add(const pb::Node& node, const pb::Node& other) {
    const auto share = [](const std::string& a, const std::string& b) {
      return !a.empty() && a == b;
    };
    shares_machine |= share(node.machine(), other.machine());
    shares_rack |= share(node.rack(), other.rack());
  }

  friend auto operator<=>(const Nearness&, const Nearness&) = default;
};

}  // namespace shellcube::cluster
