#include "cluster/catalog/upkeep.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <cstdint>
#include <format>
#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

// A quarter of etcd's quota. It drops history by age alone, which a burst of writes outruns.
constexpr std::uint64_t kMostBytesInUse = 512 << 20;
constexpr auto kAskingTimeout = 2s;
constexpr auto kWorkingTimeout = 30s;
constexpr std::string_view kAlarm = "NOSPACE";

}  // namespace

bool IsOutOfSpace(const json& status) {
  return status.value("errors", json::array()).dump().contains(kAlarm);
}

CatalogUpkeep::CatalogUpkeep(const Config& config, net::Credentials credentials)
    : urls_(config.WithRole(net::Role::kCatalog).empty() ? std::vector<std::string>()
                                                         : config.CatalogUrls()),
      credentials_(std::move(credentials)) {}

Result<json> CatalogUpkeep::Call(const std::string& url, std::string_view path, const json& request,
                                 std::chrono::seconds timeout) {
  const HttpResponse response = SC_TRY(session_.Fetch({.url = std::format("{}/v3/{}", url, path),
                                                       .body = request.dump(),
                                                       .credentials = credentials_,
                                                       .timeout = timeout}));
  json reply = json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (response.ok && reply.is_object()) return reply;
  return Fail(code::kUnavailable, std::format("{} answered: {:.100}", url, response.body));
}

Status CatalogUpkeep::Run() {
  if (urls_.empty()) return {};
  const std::string& url = urls_[asked_ % urls_.size()];
  const Result<json> status = Call(url, "maintenance/status", json::object(), kAskingTimeout);
  if (!status || !status->contains("leader") || status->value("isLearner", false)) {
    ++asked_;
    return {};
  }
  std::uint64_t in_use = 0;
  std::ignore = absl::SimpleAtoi(status->value("dbSizeInUse", ""), &in_use);
  if (in_use <= kMostBytesInUse && !IsOutOfSpace(*status)) return {};

  // This fails if it has been done already.
  const json compaction = {{"revision", status->value("/header/revision"_json_pointer, "0")},
                           {"physical", true}};
  std::ignore = Call(url, "kv/compaction", compaction, kWorkingTimeout);
  return IsOutOfSpace(*status) ? Disarm(url) : Status();
}

// The quota is on each member's file, which only defragmenting shrinks. A member that is missed
// raises the alarm again.
Status CatalogUpkeep::Disarm(const std::string& url) {
  spdlog::warn("the catalog is out of space, so its history is dropped");
  for (const std::string& member : urls_) {
    if (!Call(member, "maintenance/status", json::object(), kAskingTimeout)) continue;
    std::ignore = Call(member, "maintenance/defragment", json::object(), kWorkingTimeout);
  }
  const json raised = SC_TRY(Call(url, "maintenance/alarm", {{"action", "GET"}}, kAskingTimeout));
  for (json alarm : raised.value("alarms", json::array())) {
    if (alarm.value("alarm", "") != kAlarm) continue;
    alarm["action"] = "DEACTIVATE";
    SC_TRY(Call(url, "maintenance/alarm", alarm, kAskingTimeout));
  }
  return {};
}

}  // namespace shellcube::cluster
