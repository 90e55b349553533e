// SQL sessions as the commands name and describe them.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "proto/sessions.pb.h"

namespace shellcube::cli {

struct GatewaySession {
  std::string gateway;
  pb::SqlSession session;

  // Such as "gateway-0/1234", which `query cancel` takes.
  [[nodiscard]] std::string Id() const;
  // Such as "gateway-0/1234 of ana (idle in transaction for 3m20s)".
  [[nodiscard]] std::string Text() const;
  [[nodiscard]] nlohmann::ordered_json Json() const;
};

// Such as "3m20s".
std::string Duration(double seconds);

}  // namespace shellcube::cli
