#include <gmock/gmock.h>

#include "base/check.hpp"
#include "node/harness.hpp"

namespace tieline::node::harness {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

void edit(const fs::path& file, const std::string& from, const std::string& to) {
  std::string text = read_file(file);
  ASSERT_THAT(text, HasSubstr(from));
  write_file(file, text.replace(text.find(from), from.size(), to));
}

TEST(Config, WhatIsProvisionedReadsBackAfterTheFolderMoves) {
  const Settings settings{.physics = {SlackRule::reference, false}, .deadline = std::chrono::milliseconds(2500)};
  const Scratch scratch({.base_port = 7000, .hosts = {"alpha.example", "10.0.0.2", "fd00::3"}}, settings);
  const fs::path moved = scratch.folder() / "moved";
  fs::create_directory(moved);
  fs::rename(scratch.folder() / "centers", moved / "centers");
  fs::rename(federation_file(scratch.folder()), federation_file(moved));

  const NodeConfig config = read_node_config(SettingsText::read(replica_file(center_folder(moved, "b"), 0)));
  EXPECT_EQ(config.self, b0);
  EXPECT_EQ(config.http.url(), "https://[fd00::3]:7005");
  EXPECT_EQ(config.card().replicas[1].text(), "alpha.example:7006");
  EXPECT_EQ(config.data_dir, moved / "centers/b/data/replica-0");
  EXPECT_EQ(config.federation.settings.deadline, settings.deadline);
  EXPECT_EQ(config.federation.settings.physics.slack, SlackRule::reference);
  EXPECT_FALSE(config.federation.settings.physics.q_limits);
}

TEST(Config, SiblingsShareSecretsThatOtherCentersAndUsersDoNotHave) {
  const Scratch scratch;
  EXPECT_EQ(scratch.config(a0).center_key, scratch.config(a1).center_key);
  EXPECT_NE(scratch.config(a0).center_key, scratch.config(b0).center_key);
  EXPECT_NE(scratch.config(a0).tokens.at(Role::read), scratch.config(a0).tokens.at(Role::submit));
  for (const fs::directory_entry& file : fs::directory_iterator(scratch.center(a0.center) / "keys")) {
    EXPECT_TRUE(file.path().extension() == ".pem" ||
                file.status().permissions() == (fs::perms::owner_read | fs::perms::owner_write))
        << file;
  }
  fs::permissions(scratch.center(a0.center) / "keys/center.key", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT([&] { return scratch.config(a0); }, ThrowsMessage<InputError>(HasSubstr("chmod 600")));
}

TEST(Config, AWindowsEditorChangesNothing) {
  const Scratch scratch;
  for (const fs::path& file : {federation_file(scratch.folder()), replica_file(scratch.center(a0.center), 0)}) {
    std::string text = "\xEF\xBB\xBF";
    for (const char letter : read_file(file)) {
      text += letter == '\n' ? "\r\n" : std::string(1, letter);
    }
    write_file(file, text);
  }
  EXPECT_EQ(scratch.config(a0).self, a0);
}

TEST(Config, AKeyOfAnyDepthIsRefusedWithItsLine) {
  for (const auto& [depth, cause] : {std::pair(9'900, "is not a setting"), std::pair(100'000, "dots")}) {
    const Scratch scratch;
    const fs::path file = replica_file(scratch.center(a0.center), 0);
    std::string key = "a";
    for (int level = 0; level < depth; ++level) {
      key += ".a";
    }
    write_file(file, "\n" + key + " = 1\n" + read_file(file));
    EXPECT_THAT([&] { return scratch.config(a0); },
                ThrowsMessage<InputError>(AllOf(HasSubstr("replica-0.toml:2: "), HasSubstr(cause))));
  }
}

TEST(Config, OptionalSettingsAreRead) {
  const Scratch scratch;
  edit(replica_file(scratch.center(a0.center), 0), "[tokens]",
       "threads = 7\ngrace_s = 1.5\n[retention]\ndetail_hours = 2\nsolution_gb = 0.5\n[tokens]");
  const NodeConfig config = scratch.config(a0);
  EXPECT_EQ(config.threads, 7);
  EXPECT_EQ(config.grace, std::chrono::milliseconds(1500));
  EXPECT_EQ(config.retention.detail_age, std::chrono::hours(2));
  EXPECT_EQ(config.retention.solution_bytes, 500'000'000);
  EXPECT_FALSE(config.retention.solution_age);
}

TEST(Config, EachMistakeIsNamedWithItsFileAndLine) {
  struct Mistake {
    std::string file, from, to, message;
  };
  const std::string shared = "federation.toml";
  const std::string own = "centers/a/replica-0.toml";
  for (const Mistake& mistake : std::vector<Mistake>{
           {shared, "format = 1", "format = 2", ":2: 'format' is 2, and this program reads format 1"},
           {shared, "\"shared\"", "\"even\"", ":5: 'slack' must be 'shared' or 'reference'"},
           {shared, "q_limits = true", "q_limits = \"yes\"", ":6: 'q_limits' must be true or false"},
           {shared, "deadline_s = 30", "deadline_s = nan", ":7: 'deadline_s' must be from"},
           {shared, "cycle_s = 30", "cycle_s = 30 s", ":8: "},
           {shared, "id = 2", "id = 1", "'id' repeats"},
           {shared, ":7002", ":7000", ":13: 'replicas' repeats"},
           {shared, ":7002", ":70020", ":13: 'replicas' has '127.0.0.1:70020', which is not HOST:PORT"},
           {shared, "name = \"a\"", "name = \"../a\"", ":12: 'name' must be made of"},
           {shared, "BEGIN CERT", "BEGIN", ":14: 'authority' is not a PEM certificate"},
           {own, "data_dir", "datadir", ":6: 'datadir' is not a setting"},
           {own, "replica = 0\n", "", "'replica' is missing"},
           {own, "replica = 0", "replica = 2", ":5: 'replica' must be from 0 to 1; if the center has grown"},
           {own, "center = \"a\"", "center = \"c\"", ":4: 'center' names no center"},
           {own, "replica-0.pem", "replica-1.pem", ":8: 'certificate' was not issued to replica 0"},
           {own, "replica-0.key", "replica-1.key", ":9: 'private_key' is not the key of the certificate"},
       }) {
    const Scratch scratch({.base_port = 7000});
    edit(scratch.folder() / mistake.file, mistake.from, mistake.to);
    EXPECT_THAT([&] { return scratch.config(a0); },
                ThrowsMessage<InputError>(AllOf(HasSubstr(mistake.file + ":"), HasSubstr(mistake.message))));
  }
}

TEST(Provision, KeysAreNeverReplaced) {
  const Scratch scratch;
  const NodeConfig before = scratch.config(a0);
  EXPECT_THROW(provision_federation(scratch.folder(), before.federation.membership, {}, {}), InputError);
  EXPECT_EQ(scratch.config(a0).center_key, before.center_key);
}

TEST(Provision, PortsLieBelowTheEphemeralRangeOrWhereAsked) {
  EXPECT_LT(place_replicas(42, {}).back().http_port, 32768);
  EXPECT_EQ(place_replicas(2, {.base_port = 65532}).back().http_port, 65535);
  EXPECT_THROW(place_replicas(2, {.base_port = 65533}), InputError);
}

TEST(DefaultPorts, LieBelowThoseOfOutgoingConnections) {
  for (const unsigned first_ephemeral : {2048U, 10000U, 16384U, 32768U, 49152U}) {
    const PortRange range = default_ports(first_ephemeral);
    EXPECT_GE(range.first, 1024);
    EXPECT_GE(range.end, range.first + 1024);
    EXPECT_LE(range.end, first_ephemeral);
  }
  EXPECT_EQ(default_ports(1024).first, default_ports(32768).first);
}

TEST(Provision, AHostsFileIsReadAsPeopleTypeIt) {
  const Scratch scratch;
  const fs::path file = scratch.folder() / "hosts";
  write_file(file, "\xEF\xBB\xBF# north\r\n alpha \r\n\r\n10.0.0.2 # spare\r\n");
  EXPECT_THAT(read_hosts(file), ElementsAre("alpha", "10.0.0.2"));
  write_file(file, "alpha\nbeta:7000\n");
  EXPECT_THAT([&] { return read_hosts(file); }, ThrowsMessage<InputError>(HasSubstr("hosts:2: 'beta:7000'")));
}

}  // namespace
}  // namespace tieline::node::harness
