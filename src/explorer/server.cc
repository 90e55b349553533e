#include "explorer/server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/synchronization/notification.h>
#include <httplib.h>
#include <poll.h>

#include <format>
#include <future>
#include <nlohmann/json.hpp>
#include <print>
#include <thread>

#include "base/loopback.h"
#include "explorer/sessions.h"

namespace shellcube::explorer {
namespace {

using httplib::Request;
using httplib::Response;
using Json = nlohmann::json;

constexpr std::string_view kDefaultAddress = "127.0.0.1:8433";
constexpr std::size_t kMaxRequestBytes = 4 << 20;
// Each takes some fifty times its text's memory. A request has one for each statement.
constexpr int kMaxRequestValues = 10'000;
// Each open connection takes a thread, and a browser opens up to six.
constexpr std::size_t kMaxThreads = 2048;
constexpr absl::Duration kSweepPeriod = absl::Minutes(1);

// The libraries for charts and menus write style elements. No script can be inline.
constexpr const char* kContentPolicy =
    "default-src 'self'; style-src 'self' 'unsafe-inline'; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; object-src 'none'";

struct Address {
  std::string host;  // Without an IPv6 address's brackets.
  std::string port;
};

Address Split(std::string_view text) {
  const std::size_t colon = text.ends_with(']') ? std::string_view::npos : text.rfind(':');
  const std::string_view host =
      absl::StripSuffix(absl::StripPrefix(text.substr(0, colon), "["), "]");
  return {std::string(host), std::string(colon == text.npos ? "" : text.substr(colon + 1))};
}

bool HasHungUp(const Request& request) {
  if (request.ssl == nullptr) return request.is_connection_closed();
  // The library would take TLS's own farewell for a sign of life.
  pollfd socket{.fd = SSL_get_fd(static_cast<const SSL*>(request.ssl)), .events = POLLRDHUP};
  return poll(&socket, 1, 0) > 0;
}

void Refuse(Response& response, const Error& error) {
  response.status = error.Is(kNotSignedIn)    ? httplib::Unauthorized_401
                    : error.Is(code::kDenied) ? httplib::Forbidden_403
                    : IsGatewayLost(error)    ? httplib::ServiceUnavailable_503
                                              : httplib::BadRequest_400;
  const Json body = {
      {"sqlstate", error.sqlstate}, {"cause", error.cause}, {"remedy", error.remedy}};
  response.set_content(body.dump(-1, ' ', false, Json::error_handler_t::replace),
                       "application/json");
}

// The library's pool may queue a connection of a burst behind one that is kept alive for seconds.
class ThreadPerConnection final : public httplib::TaskQueue {
 public:
  bool enqueue(std::function<void()> serve) override {
    std::erase_if(running_, [](const std::future<void>& served) {
      return served.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    if (running_.size() >= kMaxThreads) return false;
    running_.push_back(std::async(std::launch::async, std::move(serve)));
    return true;
  }
  void shutdown() override { running_.clear(); }

 private:
  std::vector<std::future<void>> running_;
};

class Api {
 public:
  // Browsers send a host's cookies to all its ports, so each port's has its own name.
  Api(Sessions& sessions, bool has_tls, int port)
      : sessions_(sessions),
        has_tls_(has_tls),
        cookie_(std::format("{}shellcube-{}=", has_tls ? "__Host-" : "", port)) {}

  void AddTo(httplib::Server& server) {
    for (const auto& [path, call] :
         {std::pair("/api/sign-in", &Api::SignIn), std::pair("/api/sign-out", &Api::SignOut),
          std::pair("/api/run", &Api::Run)}) {
      server.Post(path, [this, call](const Request& request, Response& response) {
        response.set_header("Cache-Control", "no-store");
        Result<std::string> answer = Answer(call, request, response);
        if (!answer) return Refuse(response, answer.error());
        response.set_content(*std::move(answer), "application/json");
      });
    }
  }

 private:
  using Call = Result<std::string> (Api::*)(const Json&, const Request&, Response&);

  Result<std::string> Answer(Call call, const Request& request, Response& response) {
    SC_TRY(CheckSameOrigin(request));
    try {
      int values = 0;
      const auto count = [&](auto&&...) {
        if (++values > kMaxRequestValues) throw std::length_error("it has too many values");
        return true;
      };
      return (this->*call)(Json::parse(request.body, count), request, response);
    } catch (const std::length_error& exception) {
      return Fail(code::kLimit, std::format("the request is too large: {}", exception.what()));
    } catch (const Json::exception& exception) {
      return Fail(code::kInvalid, std::format("the request is malformed: {}", exception.what()));
    }
  }

  // Another site's page can send JSON only after asking for leave, which it never gets. Its
  // name could be pointed at the loopback address, but it can't have a certificate of ours.
  [[nodiscard]] Status CheckSameOrigin(const Request& request) const {
    const std::string host = request.get_header_value("Host");
    const std::string own = (has_tls_ ? "https://" : "http://") + host;
    if (!request.get_header_value("Content-Type").starts_with("application/json") ||
        request.get_header_value("Origin", own.c_str()) != own ||
        request.get_header_value("Sec-Fetch-Site", "same-origin") != "same-origin") {
      return Fail(code::kDenied, "the request didn't come from the explorer's own page");
    }
    if (has_tls_ || IsLoopback(Split(host).host)) return {};
    return Fail(code::kDenied, "without TLS, the explorer answers only at a loopback address",
                "Start it with --certificate and --key.");
  }

  [[nodiscard]] std::string TokenOf(const Request& request) const {
    const std::string cookies = request.get_header_value("Cookie");
    for (std::string_view cookie : absl::StrSplit(cookies, "; ")) {
      if (absl::ConsumePrefix(&cookie, cookie_)) return std::string(cookie);
    }
    return "";
  }

  void SetCookie(Response& response, std::string_view token, std::chrono::seconds life) const {
    response.set_header(
        "Set-Cookie", std::format("{}{}; Max-Age={}; Path=/; HttpOnly; SameSite=Strict{}", cookie_,
                                  token, life.count(), has_tls_ ? "; Secure" : ""));
  }

  Result<std::string> SignIn(const Json& body, const Request& request, Response& response) {
    const std::string token =
        SC_TRY(sessions_.SignIn({.user = body.at("user"), .password = body.at("password")},
                                [&] { return HasHungUp(request); }));
    sessions_.SignOut(TokenOf(request));
    SetCookie(response, token, kSessionLife);
    return "{}";
  }

  Result<std::string> SignOut(const Json& /*body*/, const Request& request, Response& response) {
    sessions_.SignOut(TokenOf(request));
    SetCookie(response, "", {});
    return "{}";
  }

  Result<std::string> Run(const Json& body, const Request& request, Response& /*response*/) {
    const std::shared_ptr<Session> session = SC_TRY(sessions_.Find(TokenOf(request)));
    const Batch batch{.statements = body.at("statements"),
                      .release = body.value("release", ""),
                      .writes = body.value("writes", false)};
    Result<std::string> answer = session->Run(batch, [&] { return HasHungUp(request); });
    if (!answer && answer.error().Is(kNotSignedIn)) sessions_.SignOut(TokenOf(request));
    return answer;
  }

  Sessions& sessions_;
  bool has_tls_;
  std::string cookie_;  // Its name and the equals sign.
};

Result<std::unique_ptr<httplib::Server>> NewServer(const ServerOptions& options) {
  std::unique_ptr<httplib::Server> server =
      options.certificate.empty()
          ? std::make_unique<httplib::Server>()
          : std::make_unique<httplib::SSLServer>(options.certificate.c_str(), options.key.c_str());
  if (!server->is_valid()) {
    return Fail(code::kInvalid,
                std::format("{} and {} are not a certificate and its key",
                            options.certificate.string(), options.key.string()),
                "Give readable PEM files, with no passphrase.");
  }
  if (!server->set_mount_point("/", options.page, {{"Cache-Control", "no-cache"}})) {
    return Fail(code::kNotFound, std::format("the page is not in {}", options.page.string()),
                "Run `make build`, or install Shellcube again.");
  }
  server->set_default_headers({{"Content-Security-Policy", kContentPolicy},
                               {"Cross-Origin-Opener-Policy", "same-origin"},
                               {"Cross-Origin-Resource-Policy", "same-origin"},
                               {"Referrer-Policy", "same-origin"},
                               {"X-Content-Type-Options", "nosniff"}});
  server->set_payload_max_length(kMaxRequestBytes);
  server->set_tcp_nodelay(true);
  // The library's SO_REUSEPORT would let two explorers split one port's requests.
  server->set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server->new_task_queue = [] { return new ThreadPerConnection; };
  return server;
}

}  // namespace

Status Serve(const ServerOptions& options) {
  const std::string_view listen = options.listen.empty() ? kDefaultAddress : options.listen;
  const auto [host, port_text] = Split(listen);
  int port = 0;
  if (host.empty() || !absl::SimpleAtoi(port_text, &port) || port < 0 || port > UINT16_MAX) {
    return Fail(code::kInvalid, std::format("'{}' is not an address", listen),
                std::format("Write it as HOST:PORT, such as {}.", kDefaultAddress));
  }
  const bool has_tls = !options.certificate.empty();
  if (!has_tls && !IsLoopback(host)) {
    return Fail(code::kInvalid, std::format("passwords would reach {} unencrypted", listen),
                "Give --certificate and --key, or listen on a loopback address.");
  }
  const std::unique_ptr<httplib::Server> server = SC_TRY(NewServer(options));
  if (port == 0 || !server->bind_to_port(host, port)) {
    server->stop();  // After a failure, this lets it bind again.
    port = port == 0 || options.listen.empty() ? server->bind_to_any_port(host) : -1;
  }
  if (port < 0) {
    return Fail(code::kIo, std::format("cannot listen on {}", listen),
                "Give --listen one of this machine's addresses, and a free port.");
  }
  Sessions sessions(options.gateways);
  Api api(sessions, has_tls, port);
  api.AddTo(*server);
  std::println("The explorer is at http{}://{}:{}/", has_tls ? "s" : "",
               listen.substr(0, listen.rfind(':')), port);
  std::fflush(stdout);

  absl::Notification stopped;
  const std::jthread sweeper([&] {
    while (!stopped.WaitForNotificationWithTimeout(kSweepPeriod)) sessions.Sweep(Clock::now());
  });
  server->listen_after_bind();
  stopped.Notify();
  return Fail(code::kIo, "the explorer can no longer accept connections");
}

}  // namespace shellcube::explorer
