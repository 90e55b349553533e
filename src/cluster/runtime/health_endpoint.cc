#include "cluster/runtime/health_endpoint.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <asio.hpp>
#include <asio/ssl.hpp>
#include <format>
#include <memory>

#include "base/loopback.h"
#include "cluster/runtime/http.h"
#include "cluster/runtime/metrics.h"

namespace shellcube::cluster {
namespace {

using asio::ip::tcp;

// Anyone may connect, so these bound what a client can hold. A scrape needs far less of both.
constexpr std::size_t kMaxRequestBytes = 8192;
constexpr std::chrono::seconds kPatience{5};
constexpr char kTlsHandshake = 0x16;  // Its first byte, with which no request begins.

constexpr std::string_view kWithheld = "Ask over TLS, with credentials/monitor.crt.\n";

std::string Response(std::string_view status, std::string_view body) {
  return std::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, body.size(), body);
}

struct Endpoint {
  const net::Credentials& own;
  const std::function<Status()>& health;
};

std::string Answer(std::string_view request, const Endpoint& endpoint, bool is_known) {
  if (request.starts_with("GET /health ")) {
    const Status state = endpoint.health ? endpoint.health() : Status();
    if (state) return Response("200 OK", "ok\n");
    return Response("503 Service Unavailable", is_known ? state.error().Text() : kWithheld);
  }
  if (!is_known) return Response("403 Forbidden", kWithheld);
  if (request.starts_with("GET /metrics ")) return Response("200 OK", metrics::Scrape());
  return Response("404 Not Found", "Ask for /metrics or /health.\n");
}

auto Patiently() { return asio::cancel_after(kPatience, asio::use_awaitable); }

template <class Stream>
asio::awaitable<void> Converse(Stream* stream, const Endpoint* endpoint, bool is_known) {
  std::string request;
  co_await asio::async_read_until(*stream, asio::dynamic_buffer(request, kMaxRequestBytes),
                                  "\r\n\r\n", Patiently());
  const std::string response = Answer(request, *endpoint, is_known);
  co_await asio::async_write(*stream, asio::buffer(response), Patiently());
}

bool IsFromThisMachine(const tcp::socket& socket) {
  const asio::ip::address peer = socket.remote_endpoint().address();
  return peer.is_loopback() || peer == socket.local_endpoint().address();
}

asio::awaitable<void> Greet(tcp::socket socket, const Endpoint* endpoint) {
  char first = 0;
  co_await socket.async_receive(asio::buffer(&first, 1), tcp::socket::message_peek, Patiently());
  if (first != kTlsHandshake)
    co_return co_await Converse(&socket, endpoint, IsFromThisMachine(socket));
  asio::ssl::context tls(asio::ssl::context::tlsv13_server);  // The files may have been renewed.
  tls.load_verify_file(endpoint->own.authority);
  tls.use_certificate_chain_file(endpoint->own.certificate);
  tls.use_private_key_file(endpoint->own.key, asio::ssl::context::pem);
  tls.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_num_tickets(tls.native_handle(), 0);
  asio::ssl::stream<tcp::socket> stream(std::move(socket), tls);
  co_await stream.async_handshake(asio::ssl::stream_base::server, Patiently());
  co_await Converse(&stream, endpoint, /*is_known=*/true);
  co_await stream.async_shutdown(Patiently());
}

asio::awaitable<void> Accept(tcp::acceptor acceptor, const Endpoint* endpoint) {
  asio::steady_timer pause(acceptor.get_executor());
  while (true) {
    auto [error, socket] = co_await acceptor.async_accept(asio::as_tuple(asio::use_awaitable));
    if (error) {
      pause.expires_after(std::chrono::milliseconds(100));
      co_await pause.async_wait(asio::use_awaitable);
    } else {
      asio::co_spawn(acceptor.get_executor(), Greet(std::move(socket), endpoint), asio::detached);
    }
  }
}

// Plain HTTP comes first, so that a member with other keys, or of an earlier release, shows life.
Result<HttpResponse> Ask(const Member& member, std::string_view path,
                         std::chrono::milliseconds timeout, const net::Credentials& own) {
  const auto securely = [&](std::uint16_t port) {
    return Fetch({.url = std::format("https://{}{}", member.At(port), path),
                  .credentials = own,
                  .timeout = timeout,
                  .checks_host = false});
  };
  if (member.role == net::Role::kCatalog && !IsLoopback(member.listen_host))
    return securely(member.port);
  Result<HttpResponse> plain =
      Fetch({.url = std::format("http://{}{}", member.At(member.metrics_port), path),
             .timeout = timeout});
  if (!plain || plain->body != kWithheld) return plain;
  return securely(member.metrics_port).value_or(*plain);
}

}  // namespace

Status ServeHealth(const std::string& host, std::uint16_t port, const net::Credentials& own,
                   const std::function<Status()>& health, const Descriptor& stop) {
  const Endpoint served{.own = own, .health = health};
  asio::io_context context(1);
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(context).resolve(host, std::to_string(port)).begin();
    asio::co_spawn(context, Accept(tcp::acceptor(context, endpoint), &served), asio::detached);
  } catch (const std::system_error& error) {
    return Fail(code::kIo, std::format("cannot listen on {} port {}: {}", host, port, error.what()),
                "Free the port, or change metrics_port in cluster.toml.");
  }
  asio::posix::stream_descriptor stopper(context, dup(stop.get()));
  stopper.async_wait(asio::posix::stream_descriptor::wait_read,
                     [&](std::error_code /*error*/) { context.stop(); });
  context.run();
  return {};
}

net::Credentials OwnCredentials(const Config& config) {
  using enum net::Role;
  for (const net::Role role : {kAdmin, kGateway, kController, kCatalog}) {
    if (access(config.CredentialsFor(role).key.c_str(), R_OK) == 0)
      return config.CredentialsFor(role);
  }
  return config.CredentialsFor(kNode);
}

Status CheckHealth(const Member& member, std::chrono::milliseconds timeout,
                   const net::Credentials& own) {
  const auto response = Ask(member, "/health", timeout, own);
  if (!response) return Fail(code::kUnavailable, "it does not answer");
  if (!response->ok) return Fail(code::kOverloaded, response->body);
  return {};
}

std::optional<double> GaugeOf(const Member& member, std::string_view name,
                              std::chrono::milliseconds timeout, const net::Credentials& own) {
  const auto response = Ask(member, "/metrics", timeout, own);
  if (!response) return std::nullopt;
  const std::string start = std::format("shellcube_{} ", name);
  for (std::string_view line : absl::StrSplit(response->body, '\n')) {
    double value = 0;
    if (absl::ConsumePrefix(&line, start) && absl::SimpleAtod(line, &value)) return value;
  }
  return std::nullopt;
}

}  // namespace shellcube::cluster
