// What the schema allows to cross, against what proto/README.md says.

#include <gmock/gmock.h>
#include <google/protobuf/descriptor.pb.h>

#include <regex>
#include <sstream>

#include "base/files.hpp"
#include "privacy/audit/audit.hpp"

namespace tieline::privacy {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FileDescriptor;

constexpr std::string_view peer_package = "tieline.peer";

void add_fields(const Descriptor& message, std::set<const Field*>& fields) {
  if (message.options().map_entry()) {
    EXPECT_NE(message.map_key()->cpp_type(), Field::CPPTYPE_STRING) << message.full_name();
    EXPECT_LE(message.map_value()->cpp_type(), Field::CPPTYPE_ENUM) << message.full_name() << " must map to a number";
    return;
  }
  for (int index = 0; index < message.field_count(); ++index) {
    fields.insert(message.field(index));
  }
  for (int index = 0; index < message.nested_type_count(); ++index) {
    add_fields(*message.nested_type(index), fields);
  }
}

void add_fields(const FileDescriptor& file, std::set<const Field*>& fields) {
  for (int index = 0; file.package() == peer_package && index < file.message_type_count(); ++index) {
    add_fields(*file.message_type(index), fields);
  }
  for (int index = 0; index < file.dependency_count(); ++index) {
    add_fields(*file.dependency(index), fields);
  }
}

std::set<const Field*> peer_fields() {
  std::set<const Field*> fields;
  add_fields(*wire::PeerEnvelope::descriptor(), fields);
  add_fields(*wire::PeerEnvelope::descriptor()->file(), fields);
  return fields;
}

/// From the rows "| `Message` | `field`, `field` | ...".
std::multiset<std::string> documented_fields() {
  const std::regex row(R"(\| `([A-Z]\w*)` \|([^|]*)\|.*)");
  const std::regex quoted(R"(`(\w+)`)");
  std::multiset<std::string> names;
  std::istringstream page(read_file(TIELINE_SOURCE_DIR "/proto/README.md"));
  for (std::string line; std::getline(page, line);) {
    if (std::smatch cells; std::regex_match(line, cells, row)) {
      for (std::sregex_iterator field(cells[2].first, cells[2].second, quoted), end; field != end; ++field) {
        names.insert(cells.str(1) + "." + field->str(1));
      }
    }
  }
  return names;
}

TEST(Schema, EveryFieldIsListedOnceInTheDocs) {
  std::multiset<std::string> listed = documented_fields();
  for (const Field* field : peer_fields()) {
    EXPECT_EQ(listed.erase(name_of(*field)), 1) << "list " << name_of(*field) << " once in proto/README.md";
  }
  EXPECT_THAT(listed, ::testing::IsEmpty()) << "proto/README.md lists fields that are not in the schema";
}

TEST(Schema, HasNoTextButATitleAndNoMessageFromAnotherPackage) {
  for (const Field* field : peer_fields()) {
    EXPECT_EQ(field->type() == Field::TYPE_STRING, name_of(*field) == "SharedStudy.title") << name_of(*field);
    if (const Descriptor* type = field->message_type()) {
      EXPECT_EQ(type->file()->package(), peer_package) << name_of(*field);
    }
  }
}

TEST(Schema, EveryListHasABound) {
  const auto bounds = list_bounds({});
  for (const Field* field : peer_fields()) {
    EXPECT_EQ(field->is_repeated(), bounds.contains(name_of(*field)))
        << name_of(*field) << ": see tests/privacy/audit/bounds.cpp";
  }
}

}  // namespace
}  // namespace tieline::privacy
