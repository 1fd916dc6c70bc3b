#include "malformed/mutation.hpp"

#include <google/protobuf/reflection.h>

#include <array>
#include <cstdlib>
#include <functional>
#include <iostream>
#include <limits>
#include <vector>

namespace tieline::malformed {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using Visitor = std::function<void(Message&, const FieldDescriptor&)>;

/// The parts come first, so that `visitor` may remove them. A list is visited even if it is empty.
void visit(Message& message, const Visitor& visitor) {
  const auto& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor& field = *message.GetDescriptor()->field(index);
    if (field.has_presence() && !reflection.HasField(message, &field)) {
      continue;
    }
    if (field.message_type() != nullptr && !field.is_repeated()) {
      visit(*reflection.MutableMessage(&message, &field), visitor);
    } else if (field.message_type() != nullptr && !field.is_map()) {
      for (int each = 0; each < reflection.FieldSize(message, &field); ++each) {
        visit(*reflection.MutableRepeatedMessage(&message, &field, each), visitor);
      }
    }
    visitor(message, field);
  }
}

template <typename Value>
void append(Message& message, const FieldDescriptor& field) {
  message.GetReflection()->GetMutableRepeatedFieldRef<Value>(&message, &field).Add(Value{});
}

void lengthen(Message& message, const FieldDescriptor& field) {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      message.GetReflection()->AddMessage(&message, &field);
      break;
    case FieldDescriptor::CPPTYPE_STRING:
      return append<std::string>(message, field);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return append<double>(message, field);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return append<float>(message, field);
    case FieldDescriptor::CPPTYPE_UINT32:
      return append<std::uint32_t>(message, field);
    case FieldDescriptor::CPPTYPE_UINT64:
      return append<std::uint64_t>(message, field);
    case FieldDescriptor::CPPTYPE_BOOL:
      return append<bool>(message, field);
    default:
      break;
  }
}

}  // namespace

void Mutator::study(Message& message) {
  visit(message, [this](Message&, const FieldDescriptor& field) {
    // The other truth value is a lie, and no flaw of form.
    if (field.is_repeated() || field.cpp_type() != FieldDescriptor::CPPTYPE_BOOL) {
      ++appearances_[field.full_name()];
    }
  });
}

void Mutator::aim() {
  const auto [name, count] = random_.pick(appearances_);
  target_ = name;
  to_pass_ = static_cast<int>(random_.below(count));
  damage_.clear();
}

bool Mutator::strike(Message& message) {
  if (to_pass_ < 0) {
    return false;
  }
  visit(message, [this](Message& part, const FieldDescriptor& field) {
    if (field.full_name() == target_ && to_pass_-- == 0) {
      spoil(part, field);
      if (std::getenv("TIELINE_MUTATIONS") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
        std::cerr << "spoilt " << damage_ << '\n';        // An abort leaves no other trace of it.
      }
    }
  });
  return to_pass_ < 0;
}

void Mutator::spoil(Message& message, const FieldDescriptor& field) {
  const auto& reflection = *message.GetReflection();
  const std::uint64_t choice = random_.below(4);
  const bool is_empty = field.is_repeated() && reflection.FieldSize(message, &field) == 0;
  const bool is_part = field.message_type() != nullptr;
  damage_ = field.full_name();
  if (field.is_repeated() && (choice == 0 || (is_empty && (is_part || choice == 1)))) {
    damage_ += ": longer";
    lengthen(message, field);
  } else if (field.is_repeated() && !is_empty && choice == 1) {
    damage_ += ": shorter";
    reflection.RemoveLast(&message, &field);
  } else if (is_part || (choice == 2 && !is_empty && (field.is_repeated() || field.has_presence()))) {
    damage_ += ": missing";
    reflection.ClearField(&message, &field);
  } else {
    if (is_empty) {
      lengthen(message, field);
    }
    damage_ += ": out of range";
    spoil_value(message, field);
  }
}

void Mutator::spoil_value(Message& message, const FieldDescriptor& field) {
  const auto& reflection = *message.GetReflection();
  const int size = field.is_repeated() ? reflection.FieldSize(message, &field) : 1;
  if (size == 0) {
    return;
  }
  const int place = static_cast<int>(random_.below(size));
  const auto set = [&](auto single, auto repeated, const auto& value) {
    field.is_repeated() ? (reflection.*repeated)(&message, &field, place, value)
                        : (reflection.*single)(&message, &field, value);
  };
  using Reflection = google::protobuf::Reflection;
  const std::uint32_t large = random_.pick(std::array{1000U, 1U << 20U, 0x7fffffffU, 0xffffffffU});
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_STRING: {
      std::string bytes = field.is_repeated() ? reflection.GetRepeatedString(message, &field, place)
                                              : reflection.GetString(message, &field);
      bytes.resize(bytes.empty() ? 1 : random_.pick(std::array{0UL, bytes.size() / 2, bytes.size() + 1}), '\xff');
      return set(&Reflection::SetString, &Reflection::SetRepeatedString, bytes);
    }
    case FieldDescriptor::CPPTYPE_DOUBLE:
#ifdef _GLIBCXX_ASSERTIONS  // A NaN merely fails a start, but a checked `std::polar` stops at it.
      if (field.name().ends_with("voltages")) {
        return;
      }
#endif
      return set(&Reflection::SetDouble, &Reflection::SetRepeatedDouble, std::numeric_limits<double>::quiet_NaN());
    case FieldDescriptor::CPPTYPE_FLOAT:
      return set(&Reflection::SetFloat, &Reflection::SetRepeatedFloat, std::numeric_limits<float>::quiet_NaN());
    case FieldDescriptor::CPPTYPE_UINT32:
      return set(&Reflection::SetUInt32, &Reflection::SetRepeatedUInt32, large);
    case FieldDescriptor::CPPTYPE_INT32:
      return set(&Reflection::SetInt32, &Reflection::SetRepeatedInt32, static_cast<std::int32_t>(large));
    case FieldDescriptor::CPPTYPE_UINT64:
      return set(&Reflection::SetUInt64, &Reflection::SetRepeatedUInt64, std::uint64_t{large} << 32U | large);
    case FieldDescriptor::CPPTYPE_INT64:
      return set(&Reflection::SetInt64, &Reflection::SetRepeatedInt64, -std::int64_t{large});
    case FieldDescriptor::CPPTYPE_ENUM:
      return set(&Reflection::SetEnumValue, &Reflection::SetRepeatedEnumValue, 1000);
    default:
      break;
  }
}

std::pair<int, int> seeds(int count) {
  const char* given = std::getenv("TIELINE_MUTATIONS");  // NOLINT(concurrency-mt-unsafe)
  if (given == nullptr) {
    return {0, count};
  }
  const std::string text = given;
  return {std::stoi(text), std::stoi(text.substr(text.find(',') + 1))};
}

}  // namespace tieline::malformed
