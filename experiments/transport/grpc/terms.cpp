#include "node/transport/terms.hpp"

#include <algorithm>

namespace tieline::node {

std::string stated_version(const std::multimap<grpc::string_ref, grpc::string_ref>& metadata) {
  constexpr std::size_t longest = 16;
  const auto found = metadata.find(protocol_header);
  return found == metadata.end() ? "none" : std::string(found->second.data(), std::min(found->second.size(), longest));
}

}  // namespace tieline::node
