#include "node/query/whole_request.h"

namespace shellcube::node {

void ReceiveWhole(cluster::Broadcast& broadcast, pb::ScanRequest request,
                  const std::shared_ptr<net::Call>& call, ServeWhole serve) {
  using Clock = cluster::Broadcast::Clock;
  const bool is_common = !request.common_recipe().empty();
  if (!is_common && !request.has_recipe())
    return serve(std::move(request), cluster::Payload(call->attachment()), call);

  Bytes recipe = is_common ? Bytes::Own(request.common_recipe()) : call->attachment();
  const pb::ChunkSources sources = request.sources();
  auto done = [&broadcast, request = std::move(request), call, serve = std::move(serve), is_common,
               began = Clock::now()](Result<cluster::Payload> payload) mutable {
    if (!payload) return call->Fail(payload.error());
    request.set_age_us(request.age_us() + ((Clock::now() - began) / std::chrono::microseconds(1)));
    if (!is_common) {
      request.clear_sources();
      return serve(std::move(request), *payload, call);
    }
    pb::ScanRequest common;
    if (!payload->ParseInto(common))
      return call->Fail(Fail(code::kProtocol, "the request is malformed").error());
    request.MergeFrom(common);
    request.clear_common_recipe();
    ReceiveWhole(broadcast, std::move(request), call, std::move(serve));
  };
  broadcast.Collect(std::move(recipe), sources, call->cancelled(), std::move(done));
}

}  // namespace shellcube::node
