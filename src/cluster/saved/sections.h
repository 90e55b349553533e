// How analysts' schemas are stored: see docs/internals/saved-objects.md.
#pragma once

#include <absl/base/thread_annotations.h>

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "cluster/transfer/files.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

using SectionPtr = std::shared_ptr<const pb::SavedSection>;

// In a pb::Subjects, these come before the name of the user or group whose schemas they are.
inline constexpr std::string_view kStuckSubject = "schema ";
inline constexpr std::string_view kUnsavedSubject = "unsaved ";
// A gateway is to have filled the schemas that came from a backup.
inline constexpr const char* kRestoredSubject = "restored schemas";

// Each gives null if there is none.
const pb::SavedSchema* FindSaved(const pb::State& state, std::string_view token);
const pb::SavedObject* FindObject(const pb::SavedSection& section, std::string_view key);

// Whether PostgreSQL could not have both it and a table of that name.
bool HasName(const pb::SavedObject& object, std::string_view schema, std::string_view name);
inline bool HasNameOf(const pb::SavedObject& object, const pb::Shared& shared) {
  return HasName(object, shared.group(), shared.name());
}

inline std::string TokenInKey(const std::string& key) { return key.substr(key.rfind(' ') + 1); }
// For messages.
inline std::string NameInKey(const std::string& key) { return key.substr(0, key.rfind(' ')); }

// What an operator has set for the user or group with that token.
std::optional<std::uint64_t> ChosenQuota(const pb::Access& access, std::string_view token);
// The most bytes that the schema with that token may hold.
std::uint64_t QuotaOf(const pb::State& state, std::string_view token);

// Keeps each schema's section that was last asked for. Thread-safety: any thread but a network's.
class Sections {
 public:
  explicit Sections(net::Network& network) : network_(network) {}

  // An empty one if the state has no such schema.
  Result<SectionPtr> Of(const pb::State& state, const std::string& token);

  [[nodiscard]] net::Network& network() const { return network_; }

 private:
  friend class SchemaFiles;
  void Keep(const pb::SavedSchema& schema, SectionPtr section);

  net::Network& network_;
  std::mutex mutex_;
  std::map<std::string, std::pair<Digest, SectionPtr>> kept_ ABSL_GUARDED_BY(mutex_);
};

// Reads one schema's files, and writes more in a change. Thread-safety: one thread at a time.
class SchemaFiles {
 public:
  // The schema need not be in the state yet.
  SchemaFiles(net::Network& network, const pb::State& state, std::string token,
              std::uint64_t change = 0);

  // Takes up the files that a later state has.
  void Follow(const pb::State& state);

  Result<Bytes> Read(const pb::SavedFile& name);
  Result<Bytes> Read(const pb::SavedPart& part);
  // A small one stays in the part.
  Status Write(std::string packed, pb::SavedPart& part);

  // Makes it the schema's section, and leaves the shard only the files that it names.
  // Requires: it is called by a Mutation, with the state that was last followed.
  Result<pb::SavedSchema*> Store(pb::SavedSection section, Sections& sections, pb::State& state);

 private:
  Result<pb::SavedFile> Put(std::string bytes);

  Files files_;
  std::string token_;
  std::uint64_t change_;
  pb::Shard shard_;  // With no files.
  std::map<Digest, pb::File> known_;
};

// Gateways then look at their copies again. Requires: it is called by a Mutation.
inline void NoteEditOfSaved(pb::State& state) { state.set_saved_serial(state.version() + 1); }

}  // namespace shellcube::cluster
