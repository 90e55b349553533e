#include "explorer/sessions.h"

#include <absl/strings/escaping.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <ranges>

namespace shellcube::explorer {
namespace {

// A gateway takes 1,000 connections, which 300 analysts share with their other clients.
constexpr std::size_t kMaxIdleConnections = 2;
constexpr auto kIdleLife = std::chrono::minutes(5);
// Then the first gateway is tried again, which takes seconds if it is still paused.
constexpr auto kStayOnSpare = std::chrono::minutes(1);
// Past this, a sign-in ends the user's oldest session.
constexpr std::ptrdiff_t kMaxSessionsOfUser = 16;

unsigned char* BytesOf(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string NewToken() {
  std::string secret(32, '\0');
  SC_CHECK(RAND_bytes(BytesOf(secret), static_cast<int>(secret.size())) == 1);
  return absl::WebSafeBase64Escape(secret);
}

std::string DigestOf(std::string token) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(BytesOf(token), token.size(), BytesOf(digest));
  return digest;
}

}  // namespace

Result<std::string> Session::Run(const Batch& batch, const IsAbandoned& is_abandoned) {
  std::size_t first = 0;
  std::optional<Connection> idle;
  {
    const std::scoped_lock lock(mutex_);
    if (gateway_ != 0 && Clock::now() - moved_ > kStayOnSpare) {
      gateway_ = 0;
      idle_.clear();
    }
    first = gateway_;
    if (!idle_.empty()) {
      idle = std::move(idle_.back());
      idle_.pop_back();
    }
  }
  Result<std::string> answer = Fail(code::kUnavailable, "no gateway was tried");
  if (idle) answer = RunOn(*std::move(idle), first, batch, is_abandoned);
  for (std::size_t tried = 0; tried < gateways_.size(); ++tried) {
    if (answer || !IsGatewayLost(answer.error()) || is_abandoned()) break;
    const std::size_t gateway = (first + tried) % gateways_.size();
    answer = Open(gateway).and_then([&](Connection&& opened) {
      return RunOn(std::move(opened), gateway, batch, is_abandoned);
    });
  }
  return answer;
}

// ALTER ROLE sets a time zone on one gateway alone, and days must not move with the session. So it
// keeps the zone of its sign-in.
Result<Connection> Session::Open(std::size_t gateway) {
  Connection connection = SC_TRY(Connection::Open(gateways_[gateway], credentials_));
  std::string zone;
  {
    const std::scoped_lock lock(mutex_);
    zone = zone_;
  }
  zone = SC_TRY(connection.UseZone(zone));
  const std::scoped_lock lock(mutex_);
  zone_ = std::move(zone);
  return connection;
}

Result<std::string> Session::RunOn(Connection connection, std::size_t gateway, const Batch& batch,
                                   const IsAbandoned& is_abandoned) {
  Result<std::string> answer = connection.Run(batch, is_abandoned);
  if (!connection.is_usable() || (!answer && IsGatewayLost(answer.error()))) return answer;
  const std::scoped_lock lock(mutex_);
  if (std::exchange(gateway_, gateway) != gateway) {
    idle_.clear();
    moved_ = Clock::now();
  }
  if (idle_.size() < kMaxIdleConnections) idle_.push_back(std::move(connection));
  used_ = Clock::now();
  return answer;
}

void Session::CloseIfIdle(Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  if (now - used_ >= kIdleLife) idle_.clear();
}

Result<std::string> Sessions::SignIn(Credentials credentials, const IsAbandoned& is_abandoned) {
  const auto session = std::make_shared<Session>(gateways_, std::move(credentials));
  SC_TRY(session->Run({}, is_abandoned));
  std::string token = NewToken();
  const std::scoped_lock lock(mutex_);
  auto own = std::views::filter(
      sessions_, [&](const auto& entry) { return entry.second->user() == session->user(); });
  if (std::ranges::distance(own) >= kMaxSessionsOfUser) {
    const auto began = [](const auto& entry) { return entry.second->began(); };
    sessions_.erase(std::ranges::min_element(own, {}, began).base());
  }
  sessions_[DigestOf(token)] = session;
  return token;
}

Result<std::shared_ptr<Session>> Sessions::Find(const std::string& token) {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(DigestOf(token));
  if (found == sessions_.end()) return Fail(kNotSignedIn, "you are not signed in");
  return found->second;
}

void Sessions::SignOut(const std::string& token) {
  const std::scoped_lock lock(mutex_);
  sessions_.erase(DigestOf(token));
}

void Sessions::Sweep(Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(sessions_,
                [&](const auto& entry) { return now - entry.second->began() > kSessionLife; });
  for (const auto& [digest, session] : sessions_) session->CloseIfIdle(now);
}

}  // namespace shellcube::explorer
