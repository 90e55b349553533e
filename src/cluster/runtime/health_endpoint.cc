#include "cluster/runtime/health_endpoint.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <asio.hpp>
#include <format>
#include <memory>

#include "cluster/runtime/http.h"
#include "cluster/runtime/metrics.h"

namespace shellcube::cluster {
namespace {

using asio::ip::tcp;

// Anyone may connect, so these bound what a client can hold. A scrape needs far less of both.
constexpr std::size_t kMaxRequestBytes = 8192;
constexpr std::chrono::seconds kPatience{5};

std::string Response(std::string_view status, std::string_view body) {
  return std::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, body.size(), body);
}

std::string Answer(std::string_view request, const std::function<Status()>& health) {
  if (request.starts_with("GET /metrics ")) return Response("200 OK", metrics::Scrape());
  if (!request.starts_with("GET /health ")) {
    return Response("404 Not Found", "Ask for /metrics or /health.\n");
  }
  const Status state = health ? health() : Status();
  return state ? Response("200 OK", "ok\n")
               : Response("503 Service Unavailable", state.error().Text());
}

asio::awaitable<void> Converse(tcp::socket socket, const std::function<Status()>* health) {
  std::string request;
  co_await asio::async_read_until(socket, asio::dynamic_buffer(request, kMaxRequestBytes),
                                  "\r\n\r\n", asio::cancel_after(kPatience, asio::use_awaitable));
  const std::string response = Answer(request, *health);
  co_await asio::async_write(socket, asio::buffer(response),
                             asio::cancel_after(kPatience, asio::use_awaitable));
}

asio::awaitable<void> Accept(tcp::acceptor acceptor, const std::function<Status()>* health) {
  asio::steady_timer pause(acceptor.get_executor());
  while (true) {
    auto [error, socket] = co_await acceptor.async_accept(asio::as_tuple(asio::use_awaitable));
    if (error) {
      pause.expires_after(std::chrono::milliseconds(100));
      co_await pause.async_wait(asio::use_awaitable);
    } else {
      asio::co_spawn(acceptor.get_executor(), Converse(std::move(socket), health), asio::detached);
    }
  }
}

}  // namespace

Status ServeHealth(const std::string& host, std::uint16_t port,
                   const std::function<Status()>& health, const Descriptor& stop) {
  asio::io_context context(1);
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(context).resolve(host, std::to_string(port)).begin();
    asio::co_spawn(context, Accept(tcp::acceptor(context, endpoint), &health), asio::detached);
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

Status CheckHealth(const Member& member, std::chrono::milliseconds timeout) {
  const auto response = Fetch(
      {.url = std::format("http://{}/health", member.At(member.metrics_port)), .timeout = timeout});
  if (!response) return Fail(code::kUnavailable, "it does not answer");
  if (!response->ok) return Fail(code::kOverloaded, response->body);
  return {};
}

std::optional<std::chrono::days> CertificateDaysOf(const Member& member,
                                                   std::chrono::milliseconds timeout) {
  const auto response =
      Fetch({.url = std::format("http://{}/metrics", member.At(member.metrics_port)),
             .timeout = timeout});
  if (!response) return std::nullopt;
  for (std::string_view line : absl::StrSplit(response->body, '\n')) {
    int days = 0;
    if (absl::ConsumePrefix(&line, "shellcube_certificate_days_left ") &&
        absl::SimpleAtoi(line, &days)) {
      return std::chrono::days(days);
    }
  }
  return std::nullopt;
}

}  // namespace shellcube::cluster
