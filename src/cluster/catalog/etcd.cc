#include "cluster/catalog/etcd.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <format>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/random_id.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using nlohmann::json;

// Each try gets longer, so that a paused member costs little and a slow network still works.
constexpr std::chrono::milliseconds kFirstTimeout = 1s;
constexpr auto kCallPatience = 6s;
// Halved until a page fits the 4 MiB that the gateway passes on before etcd 3.4.17. One key does.
constexpr int kMostKeysInPage = 256;

// The gateway leaves out a field that has its default value.
const json& Field(const json& object, std::string_view name) {
  static const json kAbsent;
  const auto found = object.find(name);
  return found == object.end() ? kAbsent : *found;
}

std::string Text(const json& object, std::string_view name) {
  const json& field = Field(object, name);
  return field.is_string() ? field.get<std::string>() : std::string();
}

// 64-bit numbers travel as strings.
template <class Integer = std::uint64_t>
Integer Number(const json& object, std::string_view name) {
  Integer number = 0;
  return absl::SimpleAtoi(Text(object, name), &number) ? number : 0;
}

std::string Binary(const json& object, std::string_view name) {
  std::string bytes;
  return absl::Base64Unescape(Text(object, name), &bytes) ? bytes : std::string();
}

std::uint64_t TermOf(const json& reply) {
  return Number(Field(reply, "header"), "raft_term") ^ Number(Field(reply, "header"), "cluster_id");
}

std::string Spell(LeaseId lease) { return std::to_string(std::to_underlying(lease)); }

json OneKey(const std::string& key) { return {{"key", absl::Base64Escape(key)}}; }

json KeysUnder(const std::string& prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  ++end.back();
  return {{"key", absl::Base64Escape(prefix)}, {"range_end", absl::Base64Escape(end)}};
}

json EncodeTransaction(const Transaction& transaction, const std::string& prefix) {
  json guards = json::array();
  for (const auto& guard : transaction.guards) {
    const bool created = guard.field == Transaction::Guard::kCreated;
    guards.push_back(
        {{"key", absl::Base64Escape(prefix + guard.key)},
         {"result", "EQUAL"},
         {"target", created ? "CREATE" : "MOD"},
         {created ? "create_revision" : "mod_revision", std::to_string(guard.revision)}});
  }
  json steps = json::array();
  for (const auto& put : transaction.puts) {
    steps.push_back({{"request_put",
                      {{"key", absl::Base64Escape(prefix + put.key)},
                       {"value", absl::Base64Escape(put.value)},
                       {"lease", Spell(put.lease)}}}});
  }
  for (const auto& keys : transaction.deleted_prefixes) {
    steps.push_back({{"request_delete_range", KeysUnder(prefix + keys)}});
  }
  for (const auto& key : transaction.deleted_keys) {
    steps.push_back({{"request_delete_range", OneKey(prefix + key)}});
  }
  for (const auto& keys : transaction.read_prefixes) {
    json range = KeysUnder(prefix + keys);
    if (!transaction.read_after.empty())
      range["key"] = absl::Base64Escape(prefix + transaction.read_after + '\0');
    if (transaction.read_limit != 0) range["limit"] = std::to_string(transaction.read_limit);
    steps.push_back({{"request_range", std::move(range)}});
  }
  return {{"compare", std::move(guards)}, {"success", std::move(steps)}};
}

// A stream wraps its error in an object. The numbers are gRPC's status codes.
std::unexpected<Error> Refusal(const json& reply) {
  const bool streamed = Field(reply, "error").is_object();
  const json& error = streamed ? reply["error"] : reply;
  const json& number = Field(error, streamed && error.contains("grpc_code") ? "grpc_code" : "code");
  const std::string cause = "the catalog said: " + Text(error, "message");
  // Its code, 8, also stands for a full or busy server.
  if (cause.contains("message larger than max")) return Fail(code::kLimit, cause);
  switch (number.is_number_integer() ? number.get<int>() : 0) {
    case 3:
      return Fail(code::kLimit, cause);
    case 5:
      return Fail(code::kNotFound, cause);
    case 7:
    case 16:
      return Fail(code::kDenied, cause, "Check the cluster's certificates.");
    default:  // Among them a learner's refusal, which is 14 up to etcd 3.5, and 9 from 3.6.
      return Fail(code::kUnavailable, cause);
  }
}

}  // namespace

Etcd::Etcd(std::vector<std::string> urls, net::Credentials credentials, std::string key_prefix)
    : urls_(std::move(urls)),
      credentials_(std::move(credentials)),
      key_prefix_(std::move(key_prefix)),
      preferred_(static_cast<std::uint32_t>(RandomId())) {}

std::unique_ptr<HttpSession> Etcd::TakeSession() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return std::make_unique<HttpSession>();
  auto session = std::move(idle_.back());
  idle_.pop_back();
  return session;
}

Result<json> Etcd::Post(const std::string& url, const std::string& body,
                        std::chrono::milliseconds timeout) {
  auto session = TakeSession();
  auto response =
      session->Fetch({.url = url, .body = body, .credentials = credentials_, .timeout = timeout});
  {
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(session));
  }
  const std::string text = SC_TRY(std::move(response)).body;
  json reply = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (reply.contains("header")) return reply;
  if (reply.contains("result")) return std::move(reply["result"]);
  if (reply.is_object()) return Refusal(reply);
  return Fail(code::kUnavailable, std::format("{} answered: {:.100}", url, text));
}

Result<json> Etcd::Call(std::string_view path, const json& request) {
  if (urls_.empty()) return Fail(code::kUnavailable, "the cluster's folder names no catalog");
  const std::string body = request.dump();
  const auto began = Clock::now();
  const std::size_t first = preferred_;
  for (std::size_t attempt = 0;; ++attempt) {
    const std::size_t member = (first + attempt) % urls_.size();
    const auto spent = std::chrono::duration_cast<std::chrono::milliseconds>(Clock::now() - began);
    auto reply =
        Post(std::format("{}/v3/{}", urls_[member], path), body, kFirstTimeout + spent / 2);
    const bool answered = reply || !reply.error().Is(code::kUnavailable);
    preferred_ = answered ? member : member + 1;
    if (answered) return reply;
    if (reply.error().cause.contains("database space exceeded")) {
      return Fail(code::kUnavailable, "the catalog is out of space",
                  "The controllers make room, unless it is the site's own etcd. Compact and "
                  "defragment that, and disarm its alarm.");
    }
    if (attempt + 1 == urls_.size() || Clock::now() - began > kCallPatience) {
      return Fail(code::kUnavailable,
                  std::format("the catalog is unreachable ({})", reply.error().cause),
                  "Start a majority of its members.");
    }
  }
}

Result<json> Etcd::CallInPages(json request) {
  const json steps = request["success"];
  for (json& step : request["success"]) {
    if (step.contains("request_range")) step["request_range"]["count_only"] = true;
  }
  json reply = SC_TRY(Call("kv/txn", request));
  if (Field(reply, "succeeded") != true) return reply;
  reply["responses"] = json::array();
  for (const json& step : steps) {
    if (!step.contains("request_range")) continue;
    json range = step["request_range"];
    range["revision"] = Field(Field(reply, "header"), "revision");
    json entries = json::array();
    for (int limit = kMostKeysInPage;;) {
      range["limit"] = limit;
      const Result<json> page = Call("kv/range", range);
      if (!page && page.error().Is(code::kLimit) && limit > 1) {
        limit /= 2;
        continue;
      }
      if (!page) return page;
      if (TermOf(*page) != TermOf(reply))  // The revision may now be that of another history.
        return Fail(code::kUnavailable, "the catalog had an election during a long read");
      for (const json& entry : Field(*page, "kvs")) entries.push_back(entry);
      if (entries.empty() || Field(*page, "more") != true) break;
      range["key"] = absl::Base64Escape(Binary(entries.back(), "key") + '\0');
    }
    reply["responses"].push_back({{"response_range", {{"kvs", std::move(entries)}}}});
  }
  return reply;
}

Result<Outcome> Etcd::Apply(const Transaction& transaction) {
  const json request = EncodeTransaction(transaction, key_prefix_);
  // A member that is cut off would judge the guards by its own, old copy.
  if (request["success"].empty())
    return Fail(code::kInvalid, "a transaction in the catalog must read or write");
  // Its writes would have happened by the time that an answer turned out too long.
  const bool reads = !transaction.read_prefixes.empty();
  const bool is_mixed = reads && request["success"].size() > transaction.read_prefixes.size();
  Result<json> answer = is_mixed ? CallInPages(request) : Call("kv/txn", request);
  if (reads && !is_mixed && !answer && answer.error().Is(code::kLimit))
    answer = CallInPages(request);
  const json reply = SC_TRY(std::move(answer));
  Outcome outcome{.applied = Field(reply, "succeeded") == true,
                  .revision = Number(Field(reply, "header"), "revision"),
                  .term = TermOf(reply)};
  for (const json& step : Field(reply, "responses")) {
    if (!step.contains("response_range")) continue;
    std::vector<Entry>& entries = outcome.reads.emplace_back();
    for (const json& entry : Field(step["response_range"], "kvs")) {
      entries.push_back({.key = Binary(entry, "key").erase(0, key_prefix_.size()),
                         .value = Binary(entry, "value"),
                         .created = Number(entry, "create_revision"),
                         .modified = Number(entry, "mod_revision"),
                         .lease = LeaseId{Number<std::int64_t>(entry, "lease")},
                         .writes = Number(entry, "version")});
    }
  }
  if (outcome.applied ? outcome.reads.size() != transaction.read_prefixes.size()
                      : transaction.guards.empty()) {
    return Fail(code::kProtocol, "the catalog's answer is incomplete");
  }
  return outcome;
}

Result<LeaseId> Etcd::Grant(std::chrono::seconds lifetime) {
  const json reply = SC_TRY(Call("lease/grant", {{"TTL", std::to_string(lifetime.count())}}));
  return LeaseId{Number<std::int64_t>(reply, "ID")};
}

Result<bool> Etcd::Renew(LeaseId lease) {
  const json reply = SC_TRY(Call("lease/keepalive", {{"ID", Spell(lease)}}));
  if (Number<std::int64_t>(reply, "TTL") > 0) return true;
  // A leader that has yet to apply the grant says that too (etcd's issue 13675). A member lists its
  // own leases, and once it has served a read it has applied every earlier grant.
  SC_TRY(Call("kv/range", {{"key", absl::Base64Escape(key_prefix_ + '/')}, {"count_only", true}}));
  const json listed = SC_TRY(Call("lease/leases", json::object()));
  for (const json& other : Field(listed, "leases")) {
    if (LeaseId{Number<std::int64_t>(other, "ID")} == lease)
      return Fail(code::kUnavailable, "the catalog's leader is behind");
  }
  return false;
}

Status Etcd::Revoke(LeaseId lease) {
  auto reply = Call("lease/revoke", {{"ID", Spell(lease)}});
  if (reply || reply.error().Is(code::kNotFound)) return {};
  return std::unexpected(std::move(reply).error());
}

}  // namespace shellcube::cluster
