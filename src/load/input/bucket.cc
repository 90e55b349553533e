#include "load/input/bucket.h"

#include <arrow/filesystem/s3fs.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/utils/HashingUtils.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListObjectVersionsRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>
#include <aws/s3/model/PutObjectRequest.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <format>
#include <map>
#include <mutex>
#include <set>
#include <sstream>
#include <thread>

#include "base/parallel.h"
#include "load/input/s3.h"

namespace shellcube::load {
namespace {

namespace model = Aws::S3::Model;
using Aws::Http::HttpResponseCode;

constexpr int kRetries = 8;
constexpr std::string_view kCheckSettings =
    "Check that it exists, and the credentials, AWS_REGION and AWS_ENDPOINT_URL.";
constexpr std::string_view kTryLater =
    "The store is busy, or is throttling requests. Run the command again later.";
constexpr std::string_view kCheckServer =
    "Run the command again. If this lasts, check the server and any proxy before it.";

// Whether the credentials are sound, but lack the right. Status 403 also stands for throttling, an
// expired token or a wrong clock. The SDK takes one with no code, as a HEAD gets, for a denial.
bool IsDenied(const Aws::S3::S3Error& error) {
  return error.GetErrorType() == Aws::S3::S3Errors::ACCESS_DENIED;
}

std::unexpected<Error> Failure(const Aws::S3::S3Error& error) {
  const HttpResponseCode status = error.GetResponseCode();
  const bool is_busy = status == HttpResponseCode::SERVICE_UNAVAILABLE ||
                       status == HttpResponseCode::TOO_MANY_REQUESTS;
  return Fail(IsDenied(error) ? code::kDenied : code::kIo,
              status == HttpResponseCode::REQUEST_NOT_MADE
                  ? error.GetMessage()
                  : std::format("status {}: {}", static_cast<int>(status), error.GetMessage()),
              std::string(is_busy ? kTryLater : kCheckSettings));
}

// The SDK reads any reply with status 200, even an empty one, as a last page with no keys.
template <class Page>
Result<Page> FetchPage(const auto& ask, const auto& is_sound) {
  for (int retry = 0; retry <= kRetries; ++retry) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50) * retry);
    auto outcome = ask();
    if (!outcome.IsSuccess()) return Failure(outcome.GetError());
    if (!outcome.GetResult().GetName().empty() && is_sound(outcome.GetResult()))
      return outcome.GetResultWithOwnership();
  }
  return Fail(code::kIo, "the server's replies make no complete listing",
              std::string(kCheckServer));
}

using Sizes = std::map<std::string, std::int64_t>;

Status AddPages(const Aws::S3::S3Client& client, model::ListObjectsV2Request request,
                bool one_will_do, Sizes& sizes) {
  using Page = model::ListObjectsV2Result;
  std::set<std::string> tokens;  // Of the earlier pages.
  const auto ask = [&] { return client.ListObjectsV2(request); };
  const auto was_asked_for = [&](const model::Object& object) {
    return object.GetKey().starts_with(request.GetPrefix());
  };
  const auto is_sound = [&](const Page& page) {
    const std::string& next = page.GetNextContinuationToken();
    return std::ranges::all_of(page.GetContents(), was_asked_for) &&
           (!page.GetIsTruncated() || (!next.empty() && !tokens.contains(next)));
  };
  for (;;) {
    const Page page = SC_TRY(FetchPage<Page>(ask, is_sound));
    for (const model::Object& object : page.GetContents())
      sizes.emplace(object.GetKey(), object.GetSize());
    const std::string& next = page.GetNextContinuationToken();
    if (next.empty() || !tokens.insert(next).second || (one_will_do && !sizes.empty())) return {};
    request.SetContinuationToken(next);
  }
}

// Such a tag changes whenever the bytes do. Some stores give other tags that never change.
bool IsDigest(std::string_view tag) {
  constexpr std::size_t kQuotedMd5 = 34;
  return tag.size() >= kQuotedMd5 &&
         tag.find_first_not_of("\"0123456789abcdef") == std::string_view::npos;
}

// For these credentials, or for any. Statuses 400 and 404 also stand for throttling, an expired
// token or a missing bucket, so there only the code tells.
bool IsNotOffered(const Aws::S3::S3Error& error) {
  constexpr std::string_view kCodes[] = {"NotImplemented", "MethodNotAllowed", "InvalidArgument",
                                         "InvalidRequest", "NoSuchKey"};
  return IsDenied(error) || std::ranges::contains(kCodes, error.GetExceptionName()) ||
         error.GetResponseCode() == HttpResponseCode::METHOD_NOT_ALLOWED ||
         error.GetResponseCode() == HttpResponseCode::NOT_IMPLEMENTED;
}

struct Versions {
  Sizes latest;                   // The keys of which a version is called the latest.
  std::set<std::string> deleted;  // Of which a deletion is.
  std::set<std::string> folders;
  bool has_several_pages = false;

  void AddFolderOf(const std::string& key) { folders.insert(key.substr(0, key.rfind('/') + 1)); }
};

// Deleted keys are entries of this listing, so they can't use up a page unseen. It is empty if the
// store doesn't offer it.
Result<Versions> ListVersions(const Aws::S3::S3Client& client,
                              model::ListObjectVersionsRequest request) {
  using Page = model::ListObjectVersionsResult;
  std::set<std::pair<std::string, std::string>> markers;  // Of the earlier pages.
  bool is_offered = true;
  const auto ask = [&] {
    auto outcome = client.ListObjectVersions(request);
    is_offered = outcome.IsSuccess() || !markers.empty() || !IsNotOffered(outcome.GetError());
    return outcome;
  };
  // A first page has no marker if the store has taken the request for another kind of listing.
  const auto is_sound = [&](const Page& page) {
    const std::string& next = page.GetNextKeyMarker();
    return !page.GetIsTruncated() || markers.empty() ||
           (!next.empty() && !markers.contains({next, page.GetNextVersionIdMarker()}));
  };
  for (Versions found;; found.has_several_pages = true) {
    const Result<Page> page = FetchPage<Page>(ask, is_sound);
    if (!is_offered) return found;
    if (!page) return std::unexpected(page.error());
    for (const model::ObjectVersion& version : page->GetVersions()) {
      if (version.GetIsLatest()) found.latest.emplace(version.GetKey(), version.GetSize());
      found.AddFolderOf(version.GetKey());
    }
    for (const auto& deletion : page->GetDeleteMarkers()) {
      if (deletion.GetIsLatest()) found.deleted.insert(deletion.GetKey());
    }
    for (const auto& folder : page->GetCommonPrefixes()) found.AddFolderOf(folder.GetPrefix());
    const std::string& key = page->GetNextKeyMarker();
    const std::string& id = page->GetNextVersionIdMarker();
    if (!page->GetIsTruncated() || key.empty()) return found;
    markers.emplace(key, id);
    request.SetKeyMarker(key);
    if (!id.empty() || request.VersionIdMarkerHasBeenSet()) request.SetVersionIdMarker(id);
  }
}

// SeaweedFS walks a/ before a.b/, but resumes by the order of keys, and so can skip a part of a
// folder between two pages. A listing of one folder has only one order.
Result<Versions> ListEveryVersion(const Aws::S3::S3Client& client,
                                  const model::ListObjectVersionsRequest& request,
                                  const Sizes& known) {
  Versions all = SC_TRY(ListVersions(client, request));
  if (!all.has_several_pages) return all;
  all.folders.insert(request.GetPrefix());
  for (const auto& [key, bytes] : known) all.AddFolderOf(key);
  std::mutex mutex;
  for (std::set<std::string> listed;;) {
    std::vector<std::string> next;
    for (const std::string& folder : all.folders) {
      if (folder.starts_with(request.GetPrefix()) && listed.insert(folder).second)
        next.push_back(folder);
    }
    if (next.empty()) return all;
    SC_TRY(ParallelFor(next.size(), kS3Requests, [&](std::size_t i) -> Status {
      Versions own = SC_TRY(ListVersions(
          client,
          model::ListObjectVersionsRequest(request).WithPrefix(next[i]).WithDelimiter("/")));
      const std::scoped_lock lock(mutex);
      all.latest.merge(own.latest);
      all.deleted.merge(own.deleted);
      all.folders.merge(own.folders);
      return {};
    }));
  }
}

}  // namespace

// libcurl's own default is a file of the machine that built it.
std::string TrustedAuthorities() {
  for (const char* name : {"AWS_CA_BUNDLE", "SSL_CERT_FILE"}) {
    if (const char* given = std::getenv(name)) return given;  // NOLINT(concurrency-mt-unsafe)
  }
  for (const char* path : {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
                           "/etc/ssl/ca-bundle.pem"}) {
    if (std::error_code ignored; std::filesystem::exists(path, ignored)) return path;
  }
  return "";
}

Result<Bucket> Bucket::Connect(const std::string& name) {
  const arrow::Status started = arrow::fs::EnsureS3Initialized();
  const auto options = started.ok() ? arrow::fs::S3Options::FromUri("s3://" + name) : started;
  if (!options.ok())
    return Fail(code::kIo, options.status().message(), std::string(kCheckSettings));
  Aws::S3::S3ClientConfiguration settings(
      Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = true});
  if (!options->region.empty()) settings.region = options->region;
  settings.endpointOverride = options->endpoint_override;
  settings.useVirtualAddressing = options->endpoint_override.empty();
  settings.caFile = TrustedAuthorities();
  settings.maxConnections = 2 * kS3Requests;
  // The defaults would fail a long load at a stall of three seconds.
  settings.connectTimeoutMs = 5'000;
  settings.requestTimeoutMs = 30'000;
  settings.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(kRetries);
  // Many stores know only Content-MD5.
  settings.checksumConfig.requestChecksumCalculation =
      Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  Bucket bucket;
  bucket.name_ = name;
  bucket.client_ =
      std::make_shared<Aws::S3::S3Client>(options->credentials_provider, nullptr, settings);
  return bucket;
}

Result<std::optional<Bucket::Version>> Bucket::Head(const std::string& key) const {
  const auto outcome =
      client_->HeadObject(model::HeadObjectRequest().WithBucket(name_).WithKey(key));
  if (!outcome.IsSuccess()) {
    if (outcome.GetError().GetResponseCode() == HttpResponseCode::NOT_FOUND) return std::nullopt;
    return Failure(outcome.GetError());
  }
  const model::HeadObjectResult& head = outcome.GetResult();
  return Version{.bytes = head.GetContentLength(),
                 .tag = head.GetETag(),
                 .id_and_time = IsDigest(head.GetETag())
                                    ? ""
                                    : std::format("{} {}", head.GetVersionId(),
                                                  head.GetLastModified().Millis())};
}

Result<std::vector<Bucket::Entry>> Bucket::List(const std::string& prefix, bool one_will_do) const {
  model::ListObjectsV2Request request;
  request.WithBucket(name_).WithPrefix(prefix).SetMaxKeys(1000);
  Sizes sizes;
  SC_TRY(AddPages(*client_, request, one_will_do, sizes));
  // Deleted keys can use up SeaweedFS's page, which then passes for the last. Some stores can't
  // start after a key, and are believed.
  for (std::size_t known = 0; !one_will_do && sizes.size() > known;) {
    const bool has_misled = std::exchange(known, sizes.size()) != 0;
    request.SetStartAfter(sizes.rbegin()->first);
    const Status more = AddPages(*client_, request, one_will_do, sizes);
    if (has_misled || sizes.size() > known) SC_TRY(more);
  }
  // They can also hide the rest of a subfolder, or all that follows a thousand of them.
  model::ListObjectVersionsRequest versions;
  versions.WithBucket(name_).WithPrefix(prefix).SetMaxKeys(request.GetMaxKeys());
  Versions found;
  if (!one_will_do || sizes.empty()) found = SC_TRY(ListEveryVersion(*client_, versions, sizes));
  for (const auto& [key, bytes] : found.latest) {
    if (key.starts_with(prefix)) sizes.emplace(key, bytes);
  }
  // An object from before the bucket kept versions may stay in both listings after it is deleted.
  // A folder's marker holds no facts, and some stores answer for it as long as they have the
  // folder.
  for (const std::string& key : found.deleted) {
    if (sizes.contains(key) && (key.ends_with('/') || !SC_TRY(Head(key)))) sizes.erase(key);
  }
  std::vector<Entry> entries;
  for (const auto& [key, bytes] : sizes) entries.push_back({.key = key, .bytes = bytes});
  return entries;
}

Result<std::string> Bucket::Get(const std::string& key, const Version& version, std::int64_t start,
                                std::int64_t bytes) const {
  const std::string range = std::format("{}-{}", start, start + bytes - 1);
  const auto outcome = client_->GetObject(
      model::GetObjectRequest().WithBucket(name_).WithKey(key).WithRange("bytes=" + range));
  const auto changed = [] { return Fail(code::kBadData, "it changed while it was read"); };
  if (!outcome.IsSuccess()) {
    const bool is_shorter =
        outcome.GetError().GetResponseCode() == HttpResponseCode::REQUESTED_RANGE_NOT_SATISFIABLE;
    return is_shorter ? changed() : Failure(outcome.GetError());
  }
  const model::GetObjectResult& reply = outcome.GetResult();
  if (!reply.GetETag().empty() && reply.GetETag() != version.tag) return changed();
  const bool is_that_range =
      reply.GetContentRange().empty()
          ? bytes == version.bytes
          : reply.GetContentRange() == std::format("bytes {}/{}", range, version.bytes);
  std::string content(bytes + 1, '\0');
  content.resize(reply.GetBody().read(content.data(), bytes + 1).gcount());
  if (is_that_range && std::ssize(content) == bytes) return content;
  return Fail(code::kIo, "the server sent other bytes than were asked for",
              std::string(kCheckServer));
}

Result<std::string> Bucket::GetWhole(const std::string& key) const {
  const auto outcome = client_->GetObject(model::GetObjectRequest().WithBucket(name_).WithKey(key));
  if (!outcome.IsSuccess()) {
    if (outcome.GetError().GetExceptionName() != "NoSuchKey") return Failure(outcome.GetError());
    return Fail(code::kNotFound, "it does not exist");
  }
  std::ostringstream content;
  content << outcome.GetResult().GetBody().rdbuf();
  return std::move(content).str();
}

Status Bucket::Put(const std::string& key, std::string_view bytes) const {
  const auto body = std::make_shared<std::stringstream>(std::string(bytes));
  model::PutObjectRequest request;
  request.WithBucket(name_).WithKey(key).SetContentMD5(
      Aws::Utils::HashingUtils::Base64Encode(Aws::Utils::HashingUtils::CalculateMD5(*body)));
  request.SetContentType("application/octet-stream");
  request.SetBody(body);
  const auto outcome = client_->PutObject(request);
  if (!outcome.IsSuccess()) return Failure(outcome.GetError());
  if (!outcome.GetResult().GetETag().empty()) return {};
  return Fail(code::kIo, "the server's reply names no object", std::string(kCheckServer));
}

Status Bucket::Remove(const std::string& key) const {
  const auto outcome =
      client_->DeleteObject(model::DeleteObjectRequest().WithBucket(name_).WithKey(key));
  if (outcome.IsSuccess() || outcome.GetError().GetExceptionName() == "NoSuchKey") return {};
  return Failure(outcome.GetError());
}

std::string Bucket::Presign(const std::string& key, bool writes) const {
  constexpr std::uint64_t kLastsS = 3600;
  return client_->GeneratePresignedUrl(
      name_, key, writes ? Aws::Http::HttpMethod::HTTP_PUT : Aws::Http::HttpMethod::HTTP_GET,
      kLastsS);
}

void Bucket::Cancel() const { client_->DisableRequestProcessing(); }

void Bucket::StopSdk() {
  if (arrow::fs::IsS3Initialized()) std::ignore = arrow::fs::FinalizeS3();
}

}  // namespace shellcube::load
